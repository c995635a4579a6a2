package reference

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const apiPackage = "pomona.v1"

const apiIntroduction = "# API\n\n" +
	"Package `" + apiPackage + "`, from [api/pomona/v1](../../api/pomona/v1). A call is a POST to `/" + apiPackage + ".SERVICE/METHOD` over\n" +
	"mutual TLS, with the Connect protocol in binary or JSON, or with gRPC. The [certificate](../operator/identity.md) gives the caller's\n" +
	"role. A failure has an [Error](#error) as its detail. [Limits](limits.md) apply to every call.\n"

// GenerateAPI returns the Markdown reference of the public .proto files under apiDirectory. It
// compiles them, because the generated descriptors have no comments.
func GenerateAPI(ctx context.Context, apiDirectory string) (string, error) {
	paths, err := fs.Glob(os.DirFS(apiDirectory), "pomona/v1/*.proto")
	if err != nil {
		return "", err
	}
	compiler := protocompile.Compiler{
		Resolver:       protocompile.WithStandardImports(&protocompile.SourceResolver{ImportPaths: []string{apiDirectory}}),
		SourceInfoMode: protocompile.SourceInfoStandard,
	}
	files, err := compiler.Compile(ctx, paths...)
	if err != nil {
		return "", err
	}
	var services, types strings.Builder
	for _, file := range files {
		for index := range file.Services().Len() {
			writeService(&services, file.Services().Get(index))
		}
		if file.Messages().Len()+file.Enums().Len() > 0 {
			fmt.Fprintf(&types, "\n## %s\n", file.Path())
			writeTypes(&types, file.Enums(), file.Messages())
		}
	}
	return generatedNotice + apiIntroduction + services.String() + types.String(), nil
}

func getComment(descriptor protoreflect.Descriptor) string {
	comment := descriptor.ParentFile().SourceLocations().ByDescriptor(descriptor).LeadingComments
	return strings.TrimSpace(strings.ReplaceAll(comment, "\n ", "\n"))
}

// writeHeading turns a comment's indented lines, which Go's style indents by two, into a code block.
func writeHeading(page *strings.Builder, headingPrefix string, descriptor protoreflect.Descriptor) {
	fmt.Fprintf(page, "\n%s %s\n", headingPrefix, descriptor.Name())
	if comment := getComment(descriptor); comment != "" {
		fmt.Fprintf(page, "\n%s\n", strings.ReplaceAll(comment, "\n  ", "\n    "))
	}
}

func formatLink(descriptor protoreflect.Descriptor) string {
	if descriptor.ParentFile().Package() != apiPackage {
		return string(descriptor.FullName())
	}
	return fmt.Sprintf("[%s](#%s)", descriptor.Name(), strings.ToLower(string(descriptor.Name())))
}

func writeService(page *strings.Builder, service protoreflect.ServiceDescriptor) {
	writeHeading(page, "##", service)
	page.WriteString("\n| Method | Messages | Meaning |\n| --- | --- | --- |\n")
	formatMessage := func(label string, message protoreflect.MessageDescriptor) string {
		return fmt.Sprintf("[%s](#%s)", label, strings.ToLower(string(message.Name())))
	}
	for index := range service.Methods().Len() {
		method := service.Methods().Get(index)
		fmt.Fprintf(page, "| `%s` | %s, %s | %s |\n", method.Name(), formatMessage("request", method.Input()),
			formatMessage("response", method.Output()), formatCell(getComment(method)))
	}
}

func writeTypes(page *strings.Builder, enums protoreflect.EnumDescriptors, messages protoreflect.MessageDescriptors) {
	for index := range enums.Len() {
		writeHeading(page, "###", enums.Get(index))
		page.WriteString("\n| Value | Meaning |\n| --- | --- |\n")
		for values, position := enums.Get(index).Values(), 0; position < values.Len(); position++ {
			fmt.Fprintf(page, "| `%s` | %s |\n", values.Get(position).Name(), formatCell(getComment(values.Get(position))))
		}
	}
	for index := range messages.Len() {
		message := messages.Get(index)
		writeHeading(page, "###", message)
		if message.Fields().Len() == 0 {
			page.WriteString("\nNo fields.\n")
		} else {
			page.WriteString("\n| Field | Type | Meaning |\n| --- | --- | --- |\n")
		}
		for position := range message.Fields().Len() {
			field := message.Fields().Get(position)
			fmt.Fprintf(page, "| `%s` | %s | %s |\n", field.Name(), formatType(field), formatCell(getComment(field)))
		}
		writeTypes(page, message.Enums(), message.Messages())
	}
}

func formatType(field protoreflect.FieldDescriptor) string {
	name := field.Kind().String()
	if field.Message() != nil {
		name = formatLink(field.Message())
	} else if field.Enum() != nil {
		name = formatLink(field.Enum())
	}
	switch {
	case field.Cardinality() == protoreflect.Repeated:
		return "repeated " + name
	case field.HasOptionalKeyword():
		return "optional " + name
	case field.ContainingOneof() != nil:
		return fmt.Sprintf("%s, one of `%s`", name, field.ContainingOneof().Name())
	}
	return name
}
